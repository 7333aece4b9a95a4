<?xml version="1.0" encoding="UTF-8"?>
<!-- Commands report their own errors. Set EPOCHLOG_LOG_LEVEL to see the Kafka clients' logs. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0} %msg%n</pattern>
    </encoder>
  </appender>
  <root level="${EPOCHLOG_LOG_LEVEL:-OFF}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
