<?xml version="1.0" encoding="UTF-8"?>
<testsuite xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:noNamespaceSchemaLocation="https://maven.apache.org/surefire/maven-surefire-plugin/xsd/surefire-test-report.xsd" version="3.0.2" name="shop.CartTest" time="0.049" tests="9" errors="1" skipped="1" failures="2" flakes="2">
  <properties>
    <property name="line.separator" value="&#10;"/>
    <property name="file.encoding" value="UTF-8"/>
    <property name="java.version" value="17.0.15"/>
  </properties>
  <testcase name="passes" classname="shop.CartTest" time="0.168"/>
  <testcase name="throwsException" classname="shop.CartTest" time="0.004">
    <error message="no &amp;#27;[31mprice" type="java.lang.IllegalStateException"><![CDATA[java.lang.IllegalStateException: no &amp#27;[31mprice
	at shop.CartTest.throwsException(CartTest.java:10)
]]></error>
    <rerunError message="no &amp;#27;[31mprice" type="java.lang.IllegalStateException">
      <stackTrace><![CDATA[java.lang.IllegalStateException: no &amp#27;[31mprice
	at shop.CartTest.throwsException(CartTest.java:10)
]]></stackTrace>
    </rerunError>
  </testcase>
  <testcase name="failsOnce" classname="shop.CartTest" time="0.002">
    <flakyFailure message="first attempt ==&gt; expected: &lt;true&gt; but was: &lt;false&gt;" type="org.opentest4j.AssertionFailedError">
      <stackTrace><![CDATA[org.opentest4j.AssertionFailedError: first attempt ==> expected: <true> but was: <false>
	at shop.CartTest.failsOnce(CartTest.java:11)
]]></stackTrace>
    </flakyFailure>
  </testcase>
  <testcase name="isDisabled" classname="shop.CartTest" time="0.0">
    <skipped message="not implemented"/>
  </testcase>
  <testcase name="throwsOnce" classname="shop.CartTest" time="0.007">
    <flakyError message="connection reset" type="java.lang.IllegalStateException">
      <stackTrace><![CDATA[java.lang.IllegalStateException: connection reset
	at shop.CartTest.throwsOnce(CartTest.java:12)
]]></stackTrace>
    </flakyError>
  </testcase>
  <testcase name="fails" classname="shop.CartTest" time="0.006">
    <failure message="total in € ==&gt; expected: &lt;3&gt; but was: &lt;4&gt;" type="org.opentest4j.AssertionFailedError"><![CDATA[org.opentest4j.AssertionFailedError: total in € ==> expected: <3> but was: <4>
	at shop.CartTest.fails(CartTest.java:9)
]]></failure>
    <rerunFailure message="total in € ==&gt; expected: &lt;3&gt; but was: &lt;4&gt;" type="org.opentest4j.AssertionFailedError">
      <stackTrace><![CDATA[org.opentest4j.AssertionFailedError: total in € ==> expected: <3> but was: <4>
	at shop.CartTest.fails(CartTest.java:9)
]]></stackTrace>
    </rerunFailure>
  </testcase>
  <testcase name="isOdd(int)[1]" classname="shop.CartTest" time="0.011"/>
  <testcase name="isOdd(int)[2]" classname="shop.CartTest" time="0.006">
    <failure message="expected: &lt;1&gt; but was: &lt;0&gt;" type="org.opentest4j.AssertionFailedError"><![CDATA[org.opentest4j.AssertionFailedError: expected: <1> but was: <0>
	at shop.CartTest.isOdd(CartTest.java:14)
]]></failure>
    <rerunFailure message="expected: &lt;1&gt; but was: &lt;0&gt;" type="org.opentest4j.AssertionFailedError">
      <stackTrace><![CDATA[org.opentest4j.AssertionFailedError: expected: <1> but was: <0>
	at shop.CartTest.isOdd(CartTest.java:14)
]]></stackTrace>
    </rerunFailure>
  </testcase>
  <testcase name="hasNoItems" classname="shop.CartTest$Empty" time="0.007"/>
</testsuite>