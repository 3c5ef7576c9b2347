//! The certification of an earlier epoch's blocks (E7).

use std::time::Duration;

use vatrena_ledger::{BlockResults, create_result_header, create_state_header};
use vatrena_types::{
    BlockHeader, ChangeAction, Digest, Height, PeerIndex,
    testing::{TestNetwork, extend_block},
};

use super::{
    Action, Certifier, Config, Input, LogProgress, RecordStore as _, ResultServer,
    messages::{HeaderSignature, Subject, encode_message},
};
use crate::{
    Role,
    routing::{BulkInput, ExecutionInput, PeerEvent},
    state_transfer::tests::{list_sources, records::Records},
};

const STEP: Duration = Duration::from_millis(50);

fn create_config(network: &TestNetwork, index: usize) -> Config {
    let mut peers = list_sources(network.signers.len());
    peers[index].is_source = false;
    Config {
        committee: network.committee.clone(),
        parameters: network.genesis.parameters,
        role: Role::Validator(network.signers[index].clone().into()),
        peers: peers.into(),
    }
}

/// Validator 2 has sent each of the others one of its two signatures, and has stopped.
#[test]
fn block_is_certified_again_if_two_validators_each_have_one_of_its_certificates() {
    let mut network = TestNetwork::new(3);
    let block = extend_block(&BlockHeader::create_genesis(&network.committee), &[]);
    let results = create_result_header(&block, BlockResults::new(Vec::new()).get_root());
    let state = create_state_header(&block, Digest::ZERO);
    let stopped = network.signers[2].clone();
    let signatures = [
        (Subject::Results, stopped.sign_statement(&results)),
        (Subject::State, stopped.sign_statement(&state)),
    ];
    let mut stores = [Records::default(), Records::default()];
    let mut certifiers = [0, 1].map(|index| {
        let mut certifier = Certifier::new(create_config(&network, index), Height(0));
        let ((subject, signature), height) = (signatures[index], block.height);
        let payload = encode_message(&vec![HeaderSignature {
            subject,
            height,
            signature,
        }]);
        for input in [
            Input::Executed {
                block: block.clone(),
                results: BlockResults::new(Vec::new()),
                is_checkpoint: true,
            },
            Input::StateHashed(state),
            Input::Peer(ExecutionInput::Signatures(stopped.get_index(), payload)),
        ] {
            (certifier.handle_input(Duration::ZERO, input, &stores[index])).unwrap();
        }
        certifier
    });
    let action = ChangeAction::ProtectNames {
        substituted_names: Vec::new(),
    };
    network.apply_change(vec![action], Height(5), 1_000);
    let height = network.committee.get_first_height();
    let progress = LogProgress {
        assembled_height: height,
        finalized_height: height,
    };
    for (index, certifier) in certifiers.iter_mut().enumerate() {
        certifier
            .enter_epoch(create_config(&network, index))
            .unwrap();
    }

    // The two validators connect only after both have ended the rounds of the earlier epoch.
    let mut events = [Vec::new(), Vec::new()];
    for now in (0..400).map(|step| step * STEP) {
        for (index, other) in [(0, 1), (1, 0)] {
            let (certifier, store) = (&mut certifiers[index], &mut stores[index]);
            if now == Duration::from_secs(5) {
                events[index].push(PeerEvent::Connected(PeerIndex(other)));
            }
            for event in events[index].drain(..) {
                let input = Input::Peer(ExecutionInput::Peer(event));
                certifier.handle_input(now, input, store).unwrap();
            }
            let Ok(()) = certifier.handle_timers(now, progress, store);
            while let Some(action) = certifier.poll_action() {
                let output = match action {
                    Action::Bulk(output) => Some(output),
                    Action::Serve(peer, request) => {
                        let mut server = ResultServer::default();
                        server.handle_request(peer, request);
                        server.serve_request(store).unwrap()
                    }
                    _ => None,
                };
                if let Some(BulkInput::Send { payload, .. }) = output {
                    events[other].push(PeerEvent::Message(PeerIndex(index), payload));
                }
            }
        }
    }
    assert_eq!(
        stores.map(|store| store.get_stored_height()),
        [Height(1); 2]
    );
}
