# Testing the wiring
