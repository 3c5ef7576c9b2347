"""Keys in a SoftHSM token, which Debian's package softhsm2 provides."""

import ctypes
import subprocess
import tomllib
from pathlib import Path

import pkcs11
import pytest

from vatrena import Client, FormatError, SecretKey
from vatrena.token import TokenError, TokenKey

_TOKEN = 'module = "/usr/lib/softhsm/libsofthsm2.so"\nlabel = "bank"\npin_file = "pin"\n'


def test_token_key_pays(binary: str, devnet: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(devnet)
    monkeypatch.setenv("SOFTHSM2_CONF", str(devnet / "softhsm2.conf"))
    Path("tokens").mkdir()
    for name, text in [
        ("softhsm2.conf", f"directories.tokendir = {devnet}/tokens\n"),
        ("keys/token.toml", _TOKEN),
        ("keys/pin", "739154\n"),
    ]:
        Path(name).touch(0o600)
        Path(name).write_text(text)
    # The PIN of this temporary token is no secret.
    options = ["--init-token", "--free", "--label=bank", "--so-pin=000000", "--pin=739154"]
    subprocess.run(["softhsm2-util", *options], check=True)
    subprocess.run([binary, "account", "rotate-key", "alice"], check=True)

    with pytest.raises(FormatError, match="TokenKey"):
        SecretKey.load_file("keys/alice.key")
    with pytest.raises(TokenError, match="PinIncorrect"):
        TokenKey.load_file("keys/alice.key", pin="111111")
    key = TokenKey.load_file("keys/alice.key")
    with Client("genesis.toml") as client:
        settlement = client.send_payment(
            key, payer="alice", payee="bob", amount="1.00", currency="EUR", sequence=1
        )
    assert settlement.is_settled

    key.public_key = SecretKey.load_file("keys/bob.key").public_key
    with pytest.raises(TokenError, match="not valid"):
        key.sign_message("vatrena/1/transaction", b"")

    key.public_key = TokenKey.load_file("keys/alice.key").public_key
    module = tomllib.loads(_TOKEN)["module"]
    slot_id = pkcs11.lib(module).get_token(token_label="bank").slot.slot_id
    assert ctypes.CDLL(module).C_CloseAllSessions(ctypes.c_ulong(slot_id)) == 0
    assert key.sign_message("vatrena/1/transaction", b"after the token has closed the session")

    assert ctypes.CDLL(module).C_Finalize(None) == 0
    assert key.sign_message("vatrena/1/transaction", b"after the module was finalized")

    # SoftHSM lists its slots only when it is initialized.
    subprocess.run(["softhsm2-util", *options, "--label=later"], check=True)
    Path("keys/token.toml").write_text(_TOKEN.replace("bank", "later"))
    subprocess.run([binary, "key", "generate", "later.key", "--token=keys/token.toml"], check=True)
    assert TokenKey.load_file("later.key").sign_message("vatrena/1/transaction", b"")
    assert key.sign_message("vatrena/1/transaction", b"after a reset for another token")
