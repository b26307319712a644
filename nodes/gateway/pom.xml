<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.wakefield.wex</groupId>
    <artifactId>wex-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>wex-gateway</artifactId>
  <description>Member sessions, routing, admission control and drop copy.</description>

  <properties>
    <allowed.artifacts>*:wex-protocol,*:wex-transport,*:wex-config,*:wex-admin</allowed.artifacts>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-client</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-partition</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
