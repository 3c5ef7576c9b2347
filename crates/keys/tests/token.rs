//! The session with a SoftHSM token.

use std::process::Command;

use cryptoki::{context::Pkcs11, session::SessionState};
use vatrena_keys::{SigningKey, Token, close_token_sessions, file::write_private_file};
use vatrena_types::MessageSigner;

fn create_token(label: &str) {
    let arguments = format!("--init-token --free --label {label} --so-pin 000000 --pin 123456");
    let output = Command::new("softhsm2-util")
        .args(arguments.split(' '))
        .output();
    assert!(output.unwrap().status.success());
}

#[test]
#[ignore = "needs Debian's softhsm2"]
fn key_signs_again_after_its_login_its_session_or_its_module_has_ended() {
    let directory = tempfile::tempdir().unwrap();
    let [config_path, pin_path] = ["softhsm2.conf", "pin"].map(|name| directory.path().join(name));
    let config = format!("directories.tokendir = {}", directory.path().display());
    write_private_file(&config_path, &config).unwrap();
    // SAFETY: this is the only test of its process.
    unsafe { std::env::set_var("SOFTHSM2_CONF", config_path) };
    create_token("bank");
    let token = Token {
        module: "/usr/lib/softhsm/libsofthsm2.so".into(),
        label: "bank".into(),
        pin_file: Some(pin_path.clone()),
    };
    token
        .check_login()
        .expect_err("pin_file does not exist yet");
    write_private_file(&pin_path, "123456").unwrap();
    let key = SigningKey::generate_file(&directory.path().join("key"), Some(&token)).unwrap();

    let module = Pkcs11::new(&token.module).unwrap();
    let slot = module.get_slots_with_initialized_token().unwrap()[0];
    module.open_ro_session(slot).unwrap().logout().unwrap();
    key.try_sign_message("test", b"after a logout").unwrap();

    std::thread::scope(|scope| {
        for _ in 0..40 {
            scope.spawn(|| {
                (0..10).for_each(|_| _ = key.try_sign_message("test", b"concurrently").unwrap())
            });
        }
    });

    close_token_sessions();
    let session = module.open_ro_session(slot).unwrap();
    // Closing the last session has ended the login.
    let state = session.get_session_info().unwrap().session_state();
    assert_eq!(state, SessionState::RoPublic);
    key.try_sign_message("test", b"in a new session").unwrap();
    drop(session);

    // A refused PIN is never tried again, since that could lock the token.
    create_token("other");
    let other_pin_path = directory.path().join("other-pin");
    let other_token = Token {
        label: "other".into(),
        pin_file: Some(other_pin_path.clone()),
        ..token.clone()
    };
    for pin in ["654321", "123456"] {
        write_private_file(&other_pin_path, pin).unwrap();
        let error = other_token.check_login().unwrap_err();
        assert!(format!("{error:#}").contains("the PIN is incorrect"));
        std::fs::remove_file(&other_pin_path).unwrap();
    }

    // SoftHSM lists its slots only when it is initialized.
    create_token("later");
    let later_token = Token {
        label: "later".into(),
        ..token
    };
    later_token.check_login().unwrap();
    key.try_sign_message("test", b"after a reset for another token")
        .unwrap();
    module.finalize().unwrap();
    key.try_sign_message("test", b"after the program has finalized the module")
        .unwrap();
}
