# Importing a list is a step of its own
