# Making CI quick

The whole of `.ci/run` took 43 minutes on 32 cores, and kept no times. The aim is 30, with every test, seed, scenario and limit as it was.
