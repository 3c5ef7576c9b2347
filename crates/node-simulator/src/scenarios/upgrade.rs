//! A rolling upgrade to the test protocol version, with a rollback and a false declaration of readiness.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::seq::SliceRandom as _;
use vatrena_node::{Hooks, run_node};

use super::{VALIDATOR_COUNT, epochs::apply_change};
use crate::{
    changes::ChangeKind,
    cluster::Cluster,
    faults::{arm_crash, disarm_crashes},
    inspection::wait_for_recovery,
    network::{NODE_DIRECTORY, get_disk, get_node_directory, get_node_host, run_on_host},
};

const OUTDATED_MEMBER: usize = VALIDATOR_COUNT - 1;
const SETTING: &str = "test_protocol = true\n";
const DECLARATION_DELAY: Duration = Duration::from_secs(2);
const DOWNTIME: Duration = Duration::from_millis(100);

pub fn upgrade_validators(cluster: &mut Cluster) -> Result<()> {
    let activation = ChangeKind::Activation {
        min_ready_count: VALIDATOR_COUNT as u16,
    };
    (0..VALIDATOR_COUNT).try_for_each(|member| restart_with_release(cluster, member, true))?;
    restart_with_release(cluster, OUTDATED_MEMBER, false)?;
    ensure_error(apply_change(cluster, activation, 0), "not_ready")?;

    // A stopped validator cannot withdraw its declaration, so the ledger counts a false one.
    restart_with_release(cluster, OUTDATED_MEMBER, true)?;
    install_release(cluster, OUTDATED_MEMBER, false)?;
    let mut victims = Vec::from_iter(0..OUTDATED_MEMBER);
    victims.shuffle(&mut rand::rng());
    arm_crash(&victims, ("", 0..=150), DOWNTIME);
    apply_change(cluster, activation, 0)?;
    disarm_crashes();
    cluster.run_for(2 * DOWNTIME);

    let result = run_on_host(get_node_host(OUTDATED_MEMBER), |root| {
        run_node(&get_node_directory(&root).0, Hooks::default, |_| {})
    });
    ensure_error(result, "epoch 1 requires protocol")?;
    restart_with_release(cluster, OUTDATED_MEMBER, true)
}

fn ensure_error(result: Result<()>, expected: &str) -> Result<()> {
    let text = result.map_err(|error| format!("{error:#}"));
    ensure!(
        text.as_ref().is_err_and(|text| text.contains(expected)),
        "the result is {text:?}, expected the error {expected:?}"
    );
    Ok(())
}

/// Stops the node, and makes it act like the next release or like this one.
fn install_release(cluster: &mut Cluster, member: usize, is_next: bool) -> Result<()> {
    cluster.stop_node(member);
    let path = get_disk(member).get_path(NODE_DIRECTORY).join("node.toml");
    let mut config = String::from_utf8(path.read_file(u64::MAX)?)?.replace(SETTING, "");
    if is_next {
        config.insert_str(0, SETTING);
    }
    Ok(vatrena_storage::write_atomically(&path, config.as_bytes())?)
}

fn restart_with_release(cluster: &mut Cluster, member: usize, is_next: bool) -> Result<()> {
    install_release(cluster, member, is_next)?;
    cluster.start_node(member);
    wait_for_recovery(cluster)?;
    cluster.run_for(DECLARATION_DELAY);
    Ok(())
}
