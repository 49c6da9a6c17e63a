<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ebb</groupId>
    <artifactId>ebb-parent</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>ebb-sql</artifactId>
  <description>The pipeline jar that runs the plan of a SQL script. It must stay out of ebb.jar, so that a cluster runs the copy that its deployment has stored.</description>

  <dependencies>
    <dependency>
      <groupId>dev.ebb</groupId>
      <artifactId>ebb-json</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>ebb-sql</finalName>
  </build>
</project>
