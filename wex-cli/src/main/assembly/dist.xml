<?xml version="1.0" encoding="UTF-8"?>
<!-- target/dist: everything that running wex needs, apart from a JVM. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>dist</id>
  <formats>
    <format>dir</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <files>
    <file>
      <source>src/main/dist/bin/wex</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>../LICENSE</source>
    </file>
  </files>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
    </dependencySet>
    <!-- Left in their jars, these would be loaded from the temporary directory, which may be mounted noexec. -->
    <dependencySet>
      <outputDirectory>lib/native</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <includes>
        <include>*:zstd-jni</include>
        <include>*:lz4-java</include>
        <include>*:jna</include>
      </includes>
      <unpack>true</unpack>
      <unpackOptions>
        <includes>
          <include>**/linux/amd64/*.so</include>
          <include>**/linux/aarch64/*.so</include>
          <include>**/linux-x86-64/*.so</include>
          <include>**/linux-aarch64/*.so</include>
        </includes>
      </unpackOptions>
    </dependencySet>
  </dependencySets>
</assembly>
