"""Tries to get a double payment or a false status. Exits with 3 on a violation."""

import argparse
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from promise_check.check import format_findings
from promise_check.packet_loss import LossyLoopback

from .campaign import Campaign, CampaignScenario
from .clearing import ClearingCampaign
from .combined import CombinedCampaign, CombinedScenario
from .instant import InstantCampaign
from .resending import ResendingCampaign
from .upgrade import UpgradeCampaign

_EXIT_VIOLATION = 3
_Campaign = Campaign | InstantCampaign | ClearingCampaign | ResendingCampaign
_CAMPAIGNS: dict[str, type[_Campaign]] = {
    "campaign": Campaign,
    "instant": InstantCampaign,
    "gateway": ClearingCampaign,
    "resending": ResendingCampaign,
}


def _resolve_path(text: str) -> Path:
    return Path(text).resolve(strict=True)


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("payment_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    campaign = commands.add_parser("campaign", help="send random versions of payments")
    instant = commands.add_parser("instant", help="reserve, answer, recall and return payments")
    gateway = commands.add_parser("gateway", help="exchange ISO 20022 messages through gateways")
    gateway.add_argument("--admit-member", action="store_true", help="a bank joins during the run")
    resending = commands.add_parser("resending", help="resend all messages on later days")
    upgrade = commands.add_parser("upgrade", help="roll from the previous release under load")
    upgrade.add_argument("old_program", type=_resolve_path, help="vatrena of that release")
    for command in (campaign, gateway, resending, upgrade):
        command.add_argument("--schemas", type=_resolve_path, help="validate with these XSD files")
    parser.set_defaults(schemas=None, admit_member=False)
    for command in (campaign, instant, gateway, resending, upgrade):
        command.add_argument(
            "--tls-proxy", type=_resolve_path, required=True, help="the example of vatrena-api"
        )
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--phase-count", type=int, default=10, help="each has one fault")
        command.add_argument("--phase-duration-s", type=float, default=10)
        command.add_argument("--token", action="store_true", help="keep account keys in SoftHSM")
        command.add_argument("--stores", action="store_true", help="restore from object stores")
        command.add_argument("--packet-loss", action="store_true", help="a fault that needs root")
    combined = commands.add_parser("combined", help="combine the features; use `run-combined`")
    combined.add_argument("--namespace-prefix", required=True)
    combined.add_argument("--link-mbit-s", type=int, required=True)
    combined.add_argument("--seed", type=int, default=1)
    combined.add_argument("--incident-count", type=int, default=12)
    combined.add_argument("--old-program", type=_resolve_path, help="start with this release")
    for command in (campaign, upgrade, instant, gateway, resending, combined):
        command.add_argument("--program", type=_resolve_path, required=True, help="vatrena")
        command.add_argument("--dir", type=_resolve_path, help="where a failed run stays")
        command.add_argument("--base-port", type=int, default=24_000)
    return parser


def _create_check(arguments: argparse.Namespace, directory: Path) -> _Campaign | CombinedCampaign:
    if arguments.command == "combined":
        combined = CombinedScenario(
            arguments.program,
            arguments.namespace_prefix,
            arguments.link_mbit_s,
            arguments.seed,
            arguments.incident_count,
            arguments.old_program,
        )
        return CombinedCampaign(combined, directory, arguments.base_port)
    campaign = CampaignScenario(
        arguments.program,
        arguments.tls_proxy,
        arguments.seed,
        arguments.phase_count,
        arguments.phase_duration_s,
        arguments.schemas,
        arguments.token,
        arguments.stores,
        arguments.admit_member,
        LossyLoopback() if arguments.packet_loss else None,
    )
    if arguments.command == "upgrade":
        return UpgradeCampaign(campaign, arguments.old_program, directory, arguments.base_port)
    return _CAMPAIGNS[arguments.command](campaign, directory, arguments.base_port)


if __name__ == "__main__":
    parsed_arguments = _build_parser().parse_args()
    # SIGTERM must unwind too, so that the nodes and the S3 server are stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    root = Path(tempfile.mkdtemp(prefix="payment-check-", dir=parsed_arguments.dir))
    print(f"running in {root}", flush=True)
    findings = _create_check(parsed_arguments, root / "network").run_check()
    print(format_findings(findings))
    if findings.violations:
        sys.exit(_EXIT_VIOLATION)
    shutil.rmtree(root)
