<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.mergeq</groupId>
    <artifactId>mergeq-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>mergeq-planner</artifactId>
  <description>Outcome model, lazy path enumeration and budget allocation</description>

  <dependencies>
    <dependency>
      <groupId>io.mergeq</groupId>
      <artifactId>mergeq-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
      <version>8.5.18</version>
    </dependency>
    <dependency>
      <groupId>io.mergeq</groupId>
      <artifactId>mergeq-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
