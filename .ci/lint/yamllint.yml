extends: default
rules:
  document-start: disable
  # An alert's text and a query are each one line, however long.
  line-length: disable
