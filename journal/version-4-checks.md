# Checks of format version 4
