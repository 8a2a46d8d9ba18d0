module rightlink/audit

go 1.24
