<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.valmere.escrow</groupId>
    <artifactId>escrow-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>escrow-cluster</artifactId>
  <description>Deployments: configuration for a list of hosts, the node process, the local cluster and its link proxy.</description>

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
      <groupId>io.netty</groupId>
      <artifactId>netty-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
      <version>4.3.0</version>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <version>1.6.8</version>
    </dependency>
  </dependencies>
</project>
