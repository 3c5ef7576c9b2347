//! The steps of `docs/epochs.md`, as the members of a network run them.

use std::path::Path;

use super::{Output, run_command};

/// Proposes the change of `options` in `directory`, approves it as each of `members`, and returns the
/// command that submits it. A member is its name and the path of its `client.toml`.
#[track_caller]
pub fn prepare_change(directory: &Path, options: &str, members: &[(&str, String)]) -> String {
    let config = &members[0].1;
    let propose = format!("change propose --config {config} --output change.toml {options}");
    run_command(directory, &propose).assert_exit(0);
    let mut submit = format!("change submit --config {config} --timeout 100 change.toml");
    for (member, config) in members {
        let approval = format!("{member}.approval");
        let approve = format!(
            "change approve change.toml --config {config} --member {member} --output {approval}"
        );
        run_command(directory, &approve).assert_exit(0);
        submit += &format!(" {approval}");
    }
    submit
}

/// Submits a prepared change. A validator that is catching up with the previous one may be needed for
/// a live quorum, so that refusal is followed by another attempt.
#[track_caller]
pub fn submit_change(directory: &Path, submit: &str) -> Output {
    let mut output = None;
    super::wait_until("the next committee has a live quorum", || {
        let attempt = output.insert(run_command(directory, submit));
        !attempt.stderr.contains("leaves no live quorum")
    });
    (output.unwrap().assert_exit(0)).assert_contains("the change is in force")
}
