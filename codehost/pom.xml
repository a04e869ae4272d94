<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.mergeq</groupId>
    <artifactId>mergeq-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>mergeq-codehost</artifactId>
  <description>Pull requests on Gitea and GitHub</description>

  <dependencies>
    <dependency>
      <groupId>io.mergeq</groupId>
      <artifactId>mergeq-git</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.mergeq</groupId>
      <artifactId>mergeq-event-loop</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.mergeq</groupId>
      <artifactId>mergeq-config</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nimbusds</groupId>
      <artifactId>oauth2-oidc-sdk</artifactId>
      <version>11.39</version>
    </dependency>
  </dependencies>
</project>
