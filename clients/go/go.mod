module rightlink.example/rightlink

go 1.24
