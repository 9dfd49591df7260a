<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.valmere.escrow</groupId>
    <artifactId>escrow-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>escrow-hub</artifactId>
  <description>The hub node: ledger shard, gateway, archive, outbox, hub API and console.</description>

  <dependencies>
    <dependency>
      <groupId>com.valmere.escrow</groupId>
      <artifactId>escrow-allowances</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.valmere.escrow</groupId>
      <artifactId>escrow-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.valmere.escrow</groupId>
      <artifactId>escrow-simulator</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>${selenium.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-support</artifactId>
      <version>${selenium.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <!-- Other modules' tests use these classes, so the jar must exist even if tests are skipped. -->
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <includes>**/Browser.class,**/SimulatedRepository*.class</includes>
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
