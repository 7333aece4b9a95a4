<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochlog</groupId>
    <artifactId>epochlog</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>epochlog-leak-check</artifactId>
  <description>Fails a test that leaks a Netty buffer. Only tests depend on this module.</description>
  <dependencies>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-buffer</artifactId>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
    </dependency>
  </dependencies>
</project>
