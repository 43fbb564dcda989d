# A head start
