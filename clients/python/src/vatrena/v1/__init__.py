"""Generated from ledger.proto; `tests/test_protobuf.py` has the command."""
