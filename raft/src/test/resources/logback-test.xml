<configuration>
  <appender name="errors" class="io.epochlog.raft.LoggedErrors"/>
  <root level="ERROR">
    <appender-ref ref="errors"/>
  </root>
</configuration>
