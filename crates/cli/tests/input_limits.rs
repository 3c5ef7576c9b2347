//! Every command refuses an endless input file, and no request takes many times its size.

mod harness;

use futures_util::future::join_all;
use harness::{Devnet, Signal, read_peak_resident_mib};
use vatrena_client::proto::GetAccountMembersRequest;
use vatrena_client::transport::Endpoint;
use vatrena_types::Genesis;

#[test]
fn endless_files_are_refused() {
    let mut devnet = Devnet::start(1);
    devnet.process.stop_with(Signal::TERM);
    for arguments in [
        "genesis show /dev/zero",
        "genesis assemble --name test --delta-ms 50 --out new.toml /dev/zero",
        "verify --genesis /dev/zero /dev/null",
        "verify --genesis genesis.toml /dev/zero",
        "evidence --genesis genesis.toml /dev/zero",
        "audit --genesis /dev/zero validator-0",
        "balance alice --config /dev/zero",
        "pay-file /dev/zero",
        "member approve /dev/zero",
    ] {
        let output = devnet.run_command(arguments);
        output.assert_exit(1).assert_contains("it has more than");
    }
}

#[test]
fn oversized_accounts_files_are_refused_in_bounded_memory() {
    let mut devnet = Devnet::start(1);
    devnet.process.stop_with(Signal::TERM);
    let path = devnet.get_directory().join("validator-0/accounts.csv");
    // Sparse files: one long line, and more than the limit.
    for size_bytes in [3 << 30, 1 << 40] {
        std::fs::remove_file(&path).unwrap();
        std::fs::File::create(&path)
            .unwrap()
            .set_len(size_bytes)
            .unwrap();
        let script = "ulimit -d 2097152; exec \"$0\" node --dir validator-0";
        let mut command = std::process::Command::new("sh");
        command.args(["-c", script, env!("CARGO_BIN_EXE_vatrena")]);
        let output = harness::Output::capture_command(command.current_dir(devnet.get_directory()));
        output.assert_exit(1).assert_contains("it has more than");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiting_lookups_of_members_take_little_more_than_their_requests() {
    let devnet = Devnet::start(1);
    let genesis = Genesis::parse_toml(&devnet.read_file("genesis.toml")).unwrap();
    let (validator, pid) = (&genesis.validators[0], devnet.read_validator_pid(0));
    let endpoint = Endpoint::new(validator.get_transport_key(), &validator.api_address);
    let initial_mib = read_peak_resident_mib(pid);
    // The requests take 18 MB, and their parsed names 215 MB.
    let request = GetAccountMembersRequest {
        names: vec!["a".to_owned(); 2_048],
        minimum_height: u64::MAX,
    };
    let send_calls = async |_| {
        let rpc_client = endpoint.connect().await.unwrap();
        let send_call = async |_| {
            rpc_client
                .clone()
                .get_account_members(request.clone())
                .await
        };
        join_all((0..1_000).map(send_call)).await
    };
    let results = join_all((0..3).map(send_calls)).await;
    assert!(results.iter().flatten().all(Result::is_err));
    let growth_mib = read_peak_resident_mib(pid) - initial_mib;
    assert!(growth_mib < 192, "the node has grown by {growth_mib} MiB");
}
