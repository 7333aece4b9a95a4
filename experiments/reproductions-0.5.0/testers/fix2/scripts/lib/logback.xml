<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender"><target>System.err</target><encoder><pattern>%d{HH:mm:ss.SSS} %msg%n</pattern></encoder></appender>
  <logger name="org.apache.kafka.clients.NetworkClient" level="${NETWORK_LOG_LEVEL:-WARN}"/>
  <logger name="org.apache.kafka.clients.consumer.internals.ConsumerMembershipManager" level="DEBUG"/>
  <root level="WARN"><appender-ref ref="stderr"/></root>
</configuration>
