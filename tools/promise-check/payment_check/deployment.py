"""Optional parts of a deployment: a PKCS#11 token, object stores, and a member that joins later."""

import subprocess

from .network import BICS, Network

_SOFTHSM_MODULE = "/usr/lib/softhsm/libsofthsm2.so"
_PIN = "123456"
_STORE_SETTINGS = """
[store]
location = "../{node}-store"
seal_interval_s = 1
backup_interval_s = 2
"""


def create_token(network: Network, member: str) -> None:
    """Make `member` generate the keys of its further accounts in SoftHSM."""
    token_directory = network.directory / "tokens"
    token_directory.mkdir(exist_ok=True)
    config_path = network.directory / "softhsm2.conf"
    config_path.write_text(f"directories.tokendir = {token_directory}\n")
    network.variables["SOFTHSM2_CONF"] = str(config_path)
    options = "--init-token", "--free", f"--label={member}", f"--pin={_PIN}", f"--so-pin={_PIN}"
    environment = network.build_environment() | {"LD_PRELOAD": ""}
    subprocess.run(["softhsm2-util", *options], env=environment, capture_output=True, check=True)
    description = f'module = "{_SOFTHSM_MODULE}"\nlabel = "{member}"\npin_file = "pin"\n'
    for name, text in [("token.toml", description), ("pin", _PIN)]:
        path = network.directory / member / "keys" / name
        path.touch(0o600)
        path.write_text(text)


def create_store(network: Network, node: str) -> None:
    """Give `node` a directory as its object store. Call it after the other settings."""
    (network.directory / f"{node}-store").mkdir()
    with (network.directory / node / "node.toml").open("a") as file:
        file.write(_STORE_SETTINGS.format(node=node))
    network.require_success("store", "init", "--dir", node)


def has_store(network: Network, node: str) -> bool:
    return network.get_option(f"{node}/node.toml", "store") is not None


def admit_member(network: Network, member: str, uses_store: bool) -> None:
    """Add `member` and its BIC to a running network, as docs/epochs.md says."""
    founders = network.list_members()
    network.nodes.append(member)
    network.initialize_member(member)
    network.make_change(f"--add-member={member}/descriptor.toml", approvers=founders)
    network.require_success("change", "export", "--output", "current.toml")
    chain_id = network.require_success("genesis", "show", "genesis.toml").split()[-1]
    network.join_member(member, "current.toml", chain_id)
    if uses_store:
        create_store(network, member)
    network.start_node(member)
    network.wait_until_ready()
    text = network.require_success("member", "directory")
    text = text.replace("routing_ids = []", f'routing_ids = ["{BICS[member]}"]')
    (network.directory / "directory.toml").write_text(text)
    for founder in founders:
        network.require_success("member", "approve", "directory.toml", client=founder)
