<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>plugin</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <files>
    <file>
      <source>${maven.multiModuleProjectDirectory}/LICENSE</source>
    </file>
  </files>
  <dependencySets>
    <dependencySet/>
  </dependencySets>
</assembly>
