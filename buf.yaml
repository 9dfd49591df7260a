# Only .ci/lint reads this file.
version: v2
modules:
  - path: core/allowances/src/main/protobuf
  - path: hub/src/main/protobuf
  - path: core/protocol/src/main/protobuf
  - path: core/replication/src/main/protobuf
  - path: core/runtime/src/main/protobuf
  - path: store/src/main/protobuf
lint:
  use: [BASIC]
  # The Maven modules, not the protobuf packages, decide a file's directory and Java package.
  except: [DIRECTORY_SAME_PACKAGE, PACKAGE_DIRECTORY_MATCH, PACKAGE_SAME_JAVA_PACKAGE]
