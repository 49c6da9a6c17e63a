<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>spending</artifactId>
  <version>1.0</version>

  <properties>
    <!-- The unpacked release archive. Set it to an absolute path when you move this project. -->
    <ebb.home>${project.basedir}/../..</ebb.home>
    <ebb.version>0.1.0-SNAPSHOT</ebb.version>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- A cluster knows its pipeline by the jar's hash, so a rebuild must give the same bytes. -->
    <project.build.outputTimestamp>2027-01-01T00:00:00Z</project.build.outputTimestamp>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.ebb</groupId>
      <artifactId>ebb-api</artifactId>
      <version>${ebb.version}</version>
      <scope>system</scope>
      <systemPath>${ebb.home}/lib/ebb-api.jar</systemPath>
    </dependency>
    <dependency>
      <groupId>dev.ebb</groupId>
      <artifactId>ebb-testkit</artifactId>
      <version>${ebb.version}</version>
      <scope>system</scope>
      <systemPath>${ebb.home}/lib/ebb-testkit.jar</systemPath>
    </dependency>
    <!-- The engine, whose operators the test driver runs. It also has ebb-json and Jackson. -->
    <dependency>
      <groupId>dev.ebb</groupId>
      <artifactId>ebb</artifactId>
      <version>${ebb.version}</version>
      <scope>system</scope>
      <systemPath>${ebb.home}/lib/ebb.jar</systemPath>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>6.1.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>spending</finalName>
    <plugins>
      <!-- Finds JDK 25, which need not be the default JDK. -->
      <plugin>
        <artifactId>maven-toolchains-plugin</artifactId>
        <version>3.3.0</version>
        <executions>
          <execution>
            <goals>
              <goal>select-jdk-toolchain</goal>
            </goals>
            <configuration>
              <version>[25,26)</version>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.5.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
      </plugin>
    </plugins>
  </build>
</project>
