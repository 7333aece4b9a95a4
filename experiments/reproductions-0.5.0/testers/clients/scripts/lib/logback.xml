<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender"><encoder><pattern>%d{HH:mm:ss.SSS} %level [%thread] %logger{0} %msg%n%ex{4}</pattern></encoder></appender>
  <logger name="org.apache.kafka.connect.runtime.distributed" level="INFO"/>
  <logger name="org.apache.kafka.connect.runtime.distributed.DistributedConfig" level="ERROR"/>
  <logger name="org.apache.kafka.connect.storage.KafkaConfigBackingStore" level="DEBUG"/>
  <root level="WARN"><appender-ref ref="console"/></root>
</configuration>
