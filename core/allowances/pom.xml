<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.valmere.escrow</groupId>
    <artifactId>escrow-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>escrow-allowances</artifactId>
  <description>The roaming allowance table: its files and its replication between nodes.</description>

  <dependencies>
    <dependency>
      <groupId>com.valmere.escrow</groupId>
      <artifactId>escrow-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.valmere.escrow</groupId>
      <artifactId>escrow-simulator</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
