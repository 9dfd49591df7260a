<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.valmere.escrow</groupId>
    <artifactId>escrow-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>escrow-node</artifactId>
  <description>The process of a store or hub node: its main class, configuration and JVM options.</description>

  <dependencies>
    <dependency>
      <groupId>com.valmere.escrow</groupId>
      <artifactId>escrow-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.valmere.escrow</groupId>
      <artifactId>escrow-store</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.valmere.escrow</groupId>
      <artifactId>escrow-hub</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.httpcomponents.client5</groupId>
      <artifactId>httpclient5</artifactId>
      <version>5.6.4</version>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>
</project>
