<?xml version="1.0" encoding="UTF-8"?>
<testsuite xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:noNamespaceSchemaLocation="https://maven.apache.org/surefire/maven-failsafe-plugin/xsd/failsafe-test-report.xsd" version="3.0.2" name="shop.CheckoutIT" time="0.101" tests="1" errors="0" skipped="0" failures="0" flakes="0">
  <testcase name="passes" classname="shop.CheckoutIT" time="0.06"/>
</testsuite>