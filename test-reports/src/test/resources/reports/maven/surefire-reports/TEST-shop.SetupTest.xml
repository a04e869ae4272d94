<?xml version="1.0" encoding="UTF-8"?>
<testsuite xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:noNamespaceSchemaLocation="https://maven.apache.org/surefire/maven-surefire-plugin/xsd/surefire-test-report.xsd" version="3.0.2" name="shop.SetupTest" time="0.001" tests="1" errors="1" skipped="0" failures="0" flakes="0">
  <properties>
    <property name="line.separator" value="&#10;"/>
    <property name="file.encoding" value="UTF-8"/>
    <property name="java.version" value="17.0.15"/>
  </properties>
  <testcase name="initializationError" classname="shop.SetupTest" time="0.043">
    <error message="no database" type="java.lang.IllegalStateException"><![CDATA[java.lang.IllegalStateException: no database
	at shop.SetupTest.connect(SetupTest.java:3)
]]></error>
    <rerunError message="no database" type="java.lang.IllegalStateException">
      <stackTrace><![CDATA[java.lang.IllegalStateException: no database
	at shop.SetupTest.connect(SetupTest.java:3)
]]></stackTrace>
    </rerunError>
  </testcase>
</testsuite>