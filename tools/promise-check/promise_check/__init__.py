"""Records what clients send and receive, and checks the record against Vatrena's promises."""

import os

# gRPC would log each handshake with a validator that has just restarted.
os.environ.setdefault("GRPC_VERBOSITY", "ERROR")
