//! A lack of file descriptors. The limit applies to the process, so this test has its own.

use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use vatrena_network::{Mesh, MeshConfig, MeshHooks};
use vatrena_types::{Digest, SecretKey};

fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

#[test]
fn listener_waits_without_spinning_until_descriptors_return() {
    let (key, listen_address) = (SecretKey::from_seed([1; 32]), "127.0.0.1:0".parse().ok());
    let config = MeshConfig::new_bulk(Digest([7; 32]), &key, listen_address, Vec::new());
    let mesh = Mesh::bind(config, MeshHooks::default()).unwrap();
    let limit = Rlimit {
        current: Some(64),
        ..getrlimit(Resource::Nofile)
    };
    setrlimit(Resource::Nofile, limit).unwrap();
    let mut files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    files.pop();
    let mut stream = TcpStream::connect(mesh.get_local_address().unwrap()).unwrap();
    stream.write_all(&[0xff; 73]).unwrap();

    let (started_at, duration) = (get_process_cpu_time(), Duration::from_millis(500));
    stream.set_read_timeout(Some(duration)).unwrap();
    let mut verdict = [0];
    assert!(stream.read(&mut verdict).is_err());
    assert!(get_process_cpu_time() - started_at < duration / 10);

    drop(files);
    stream
        .set_read_timeout(Some(Duration::from_secs(30)))
        .unwrap();
    stream.read_exact(&mut verdict).unwrap();
    assert_eq!(verdict, [1]);
}
