//! What `vatrena node` processes report while they, their hosts and their peers fail.
//!
//! Each test first waits until its network has no finding, and then provokes several. The ignored ones
//! need the tools that `.ci/run` installs.

mod alerts;
mod backfill;
mod browser;
mod bursts;
mod changes;
mod command;
mod disk_shares;
mod faults;
#[path = "../harness/mod.rs"]
mod harness;
mod host;
mod network;
mod outages;
mod page;
mod page_faults;
mod payments;
mod peers;
mod storage;
mod timing;
mod tolerance;

use vatrena_node::operator::FindingCode;

#[test]
fn every_finding_is_awaited_by_a_test() {
    let sources = [
        include_str!("bursts.rs"),
        include_str!("changes.rs"),
        include_str!("command.rs"),
        include_str!("storage.rs"),
        include_str!("host.rs"),
        include_str!("outages.rs"),
        include_str!("payments.rs"),
        include_str!("peers.rs"),
        include_str!("../tiering.rs"),
        include_str!("timing.rs"),
        include_str!("tolerance.rs"),
    ];
    let source = sources.concat();
    let calls = source.split("wait_for_finding(").skip(1);
    let awaited_names: Vec<_> = calls
        .filter_map(|call| call.split("Code::").nth(1)?.split(',').next())
        .collect();
    for code in FindingCode::ALL {
        assert!(
            awaited_names.contains(&&*format!("{code:?}")),
            "no test provokes {code}"
        );
    }
}
