"""Two gateways of one bank, set up as docs/gateway.md says."""

import datetime
import ipaddress
import ssl
import subprocess
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from .hub import Hub
from .network import Network, reap_process

INSTANCE_COUNT = 2

_VALIDITY = datetime.datetime(2000, 1, 1), datetime.datetime(9999, 1, 1)
_AUTHORITY = "client-ca"


def _write_certificates(directory: Path) -> None:
    """Write the bank's authority, and its certificates for the gateways and for the hub."""
    keys = {name: ec.generate_private_key(ec.SECP256R1()) for name in (_AUTHORITY, "server", "hub")}
    names = {name: x509.Name.from_rfc4514_string(f"CN={name}") for name in keys}
    address = x509.IPAddress(ipaddress.ip_address("127.0.0.1"))
    for name, key in keys.items():
        serial_number = x509.random_serial_number()
        certificate = (
            x509.CertificateBuilder(
                names[_AUTHORITY], names[name], key.public_key(), serial_number, *_VALIDITY
            )
            .add_extension(x509.BasicConstraints(name == _AUTHORITY, None), critical=True)
            .add_extension(x509.SubjectAlternativeName([address]), critical=False)
            .sign(keys[_AUTHORITY], hashes.SHA256())
        )
        pem, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
        (directory / f"{name}.pem").write_bytes(certificate.public_bytes(pem))
        (directory / f"{name}.key").touch(0o600)
        key_pem = key.private_bytes(pem, key_format, serialization.NoEncryption())
        (directory / f"{name}.key").write_bytes(key_pem)


class Gateways:
    def __init__(self, network: Network, bank: str, first_port: int) -> None:
        self._network, self._processes = network, dict[int, subprocess.Popen[bytes]]()
        settings = 'id_fields = ["uetr", "tx_id"]\n'
        self.client = network.create_client(bank, "gateway", "submit,read-own", settings)
        self.directory = network.directory / self.client
        self.ports = tuple(range(first_port, first_port + INSTANCE_COUNT))
        for port in self.ports:
            (self.directory / f"{port}.toml").write_text(f'listen = "127.0.0.1:{port}"\n')
        _write_certificates(self.directory)

    def create_hub(self) -> Hub:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(self.directory / f"{_AUTHORITY}.pem")
        context.load_cert_chain(self.directory / "hub.pem", self.directory / "hub.key")
        return Hub(self.ports, context)

    def start_instances(self) -> None:
        """Start each instance that does not run. One that has exited unasked is an error."""
        for port, process in self._processes.items():
            if process.poll() is not None:
                text = (self.directory / f"{port}.log").read_text()[-1000:]
                raise RuntimeError(f"{self.client} has exited with {process.returncode}: {text}")
        for port in set(self.ports) - self._processes.keys():
            config_path = self.directory / f"{port}.toml"
            with (self.directory / f"{port}.log").open("ab") as log:
                self._processes[port] = subprocess.Popen(
                    [self._network.program, "gateway", "--config", config_path],
                    env=self._network.build_environment(),
                    stdout=log,
                    stderr=log,
                )

    def kill_instances(self, *ports: int) -> None:
        """Without `ports`, kill all."""
        for port in ports or list(self._processes):
            process = self._processes.pop(port)
            process.kill()
            reap_process(process)
