//! Directories that move or remove a routing id. `member approve` refuses them, but protocol version 3 adopts them.

use vatrena_client::{ClientGroup, ClientOptions};
use vatrena_node::key_file::read_secret_key;
use vatrena_types::{Directory, Genesis, Operation, Outcome, Transaction, TransactionBody, encode};

use super::Devnet;

impl Devnet {
    /// Starts a network under protocol version 3, with further `options` of `vatrena devnet`.
    pub fn start_with_movable_ids(validator_count: u16, options: &str) -> Self {
        let options = format!("--previous-protocol {options}");
        Self::start_with_options(tempfile::tempdir().unwrap(), validator_count, &options)
    }

    /// Approves the directory in `text` with a majority of the members, as release 0.7.0 would. Returns the outcome
    /// of the last approval.
    pub fn submit_directory(&self, text: &str) -> Outcome {
        let directory: Directory = toml::from_str(text).unwrap();
        let genesis = Genesis::parse_toml(&self.read_file("genesis.toml")).unwrap();
        let members = genesis.list_member_names();
        let approvals = Vec::from_iter(members[..=members.len() / 2].iter().map(|&member| {
            let path = self.get_directory().join(format!("keys/{member}.key"));
            let key = read_secret_key(&path).unwrap();
            let body = TransactionBody {
                chain_id: genesis.compute_chain_id(),
                key: key.get_public_key(),
                payer: member,
                sequence: rand::random::<u32>().into(),
                expires_at_ms: u64::MAX,
                operation: Operation::ApproveDirectory,
            };
            Transaction::sign_body(body, &encode(&directory), &key).unwrap()
        }));
        let submit_approvals = async move {
            let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());
            let mut outcome = Outcome::Settled;
            for approval in approvals {
                let mut submission = client.submit(approval);
                outcome = (submission
                    .wait_for_settlement()
                    .await
                    .unwrap()
                    .receipt
                    .proof)
                    .outcome;
            }
            outcome
        };
        // The caller may be in a runtime, which cannot block on another.
        let run_client = || {
            tokio::runtime::Runtime::new()
                .unwrap()
                .block_on(submit_approvals)
        };
        std::thread::spawn(run_client).join().unwrap()
    }

    /// Puts an edited directory in force.
    pub fn replace_directory(&self, edit_text: impl FnOnce(&str) -> String) {
        let text = self.run_command("member directory").assert_exit(0).stdout;
        assert_eq!(self.submit_directory(&edit_text(&text)), Outcome::Settled);
    }
}
