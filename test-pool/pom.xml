<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.mergeq</groupId>
    <artifactId>mergeq-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>mergeq-test-pool</artifactId>
  <description>Runs the test classes of all modules from one pool. It is not part of the release archive</description>

  <properties>
    <!-- The parent's profile test-pool overrides this. -->
    <exec.skip>true</exec.skip>
  </properties>

  <!-- Every other module must be a direct or transitive dependency, so that Maven builds it first. -->
  <dependencies>
    <dependency>
      <groupId>io.mergeq</groupId>
      <artifactId>mergeq-test-reports</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.mergeq</groupId>
      <artifactId>mergeq-benchmarks</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.6.4</version>
        <executions>
          <execution>
            <phase>verify</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <executable>${java.home}/bin/java</executable>
              <environmentVariables>
                <!-- In an ASCII locale, the JVM cannot create the tests' files with other characters in their names. -->
                <LANG>C.UTF-8</LANG>
                <MERGEQ_JAVA_OPTS>${test.nodeOptions}</MERGEQ_JAVA_OPTS>
              </environmentVariables>
              <arguments>
                <argument>-classpath</argument>
                <classpath/>
                <argument>io.mergeq.testpool.TestPoolMain</argument>
                <argument>${project.basedir}/..</argument>
                <argument>${settings.localRepository}</argument>
                <argument>${argLine}</argument>
              </arguments>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
