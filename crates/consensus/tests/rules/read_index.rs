//! Rule C10: the read index includes every block that had a commit certificate at the request.

use vatrena_consensus::Input;

use crate::voting::propose_first_block;

/// With f Byzantine signers, the lock of the one correct signer is the only trace of a commit certificate.
#[test]
fn read_index_includes_a_lock_that_was_in_flight_at_the_request() {
    let (mut subject, block) = propose_first_block();
    subject.apply_input(Input::RequestReadIndex(7));
    subject.advance_time(subject.config.parameters.delta_ms);
    assert_eq!(subject.machine.take_read_index(), None);
    // The lock has reached the kernel within Δ, and the stalled thread reads it later.
    subject.passes_barriers = false;
    subject.advance_time(20);
    assert_eq!(subject.machine.take_read_index(), None);
    subject.receive_lock(&block);
    subject.passes_barriers = true;
    subject.complete_operations();
    assert_eq!(subject.machine.take_read_index(), Some((7, block.height)));
}

#[test]
fn starting_validator_has_no_read_index() {
    let (mut subject, block) = propose_first_block();
    subject.receive_lock(&block);
    subject.restart_machine();
    subject.apply_input(Input::RequestReadIndex(0));
    subject.advance_time(200);
    assert_eq!(subject.machine.take_read_index(), None);
    assert_eq!(subject.machine.find_immediate_read_index(), None);
    subject.finish_startup(1);
    assert_eq!(
        subject.machine.find_immediate_read_index(),
        Some(block.height)
    );
    assert_eq!(subject.machine.take_read_index(), Some((0, block.height)));
}
