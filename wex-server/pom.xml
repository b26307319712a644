<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.wakefield.wex</groupId>
    <artifactId>wex-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>wex-server</artifactId>
  <description>Runs one node of any kind as a process.</description>

  <dependencies>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-partition</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-fix</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-marketdata</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.jr</groupId>
      <artifactId>jackson-jr-objects</artifactId>
    </dependency>
  </dependencies>
</project>
