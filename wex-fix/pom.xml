<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.wakefield.wex</groupId>
    <artifactId>wex-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>wex-fix</artifactId>
  <description>The replicated FIX 4.4 gateway: order entry and drop copy.</description>

  <properties>
    <allowed.artifacts>*:wex-protocol,*:wex-transport,*:wex-config,*:wex-admin,*:wex-replication,*:wex-client</allowed.artifacts>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.paritytrading.philadelphia</groupId>
      <artifactId>philadelphia-core</artifactId>
      <version>2.0.0</version>
    </dependency>
    <dependency>
      <groupId>com.paritytrading.philadelphia</groupId>
      <artifactId>philadelphia-fix44</artifactId>
      <version>2.0.0</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
      <version>4.2.21.Final</version>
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
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-gateway</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.wakefield.wex</groupId>
      <artifactId>wex-partition</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.quickfixj</groupId>
      <artifactId>quickfixj-core</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.quickfixj</groupId>
      <artifactId>quickfixj-messages-fix44</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
