<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.valmere.escrow</groupId>
    <artifactId>escrow-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>escrow-replication</artifactId>
  <description>The Raft binding: log store, snapshots and rejoin gate.</description>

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
    <dependency>
      <groupId>io.microraft</groupId>
      <artifactId>microraft</artifactId>
    </dependency>
  </dependencies>
</project>
