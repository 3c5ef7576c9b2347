"""A plain gRPC channel that is built as "Authenticating a validator" in docs/formats.md says."""

import ssl
import tomllib
from pathlib import Path

import grpc
from conftest import run_devnet


def list_api_addresses(directory: Path) -> list[str]:
    genesis = tomllib.loads((directory / "genesis.toml").read_text())
    return [validator["api_address"] for validator in genesis["validator"]]


def fetch_certificate(address: str) -> str:
    host, _, port = address.rpartition(":")
    return ssl.get_server_certificate((host, int(port)))


def test_saved_certificates_authenticate_every_node_after_a_restart(
    binary: str, tmp_path: Path
) -> None:
    with run_devnet(binary, tmp_path):
        roots = "".join(map(fetch_certificate, list_api_addresses(tmp_path)))
    credentials = grpc.ssl_channel_credentials(roots.encode())
    options = [("grpc.ssl_target_name_override", "vatrena"), ("grpc.enable_http_proxy", 0)]
    with run_devnet(binary, tmp_path):
        for address in list_api_addresses(tmp_path):
            with grpc.secure_channel(address, credentials, options) as channel:
                assert channel.unary_unary("/vatrena.v1.Ledger/GetStatus")(b"", timeout=60)
