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

  <artifactId>wex-marketdata</artifactId>
  <description>Publisher, relay, conflation, ITCH and WebSocket.</description>

  <properties>
    <allowed.artifacts>*:wex-protocol,*:wex-transport,*:wex-config,*:wex-admin,*:wex-matching,*:wex-client,*:wex-replication</allowed.artifacts>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-matching</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
      <version>4.2.21.Final</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.jr</groupId>
      <artifactId>jackson-jr-objects</artifactId>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-checker</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
