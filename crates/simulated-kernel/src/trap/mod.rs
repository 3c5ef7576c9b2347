//! Receives the system calls of the process through Syscall User Dispatch, and switches between its threads.
//!
//! A trapped call raises `SIGSYS`, whose frame has all registers of the caller. The handler switches threads
//! by exchanging that frame's content and the pointer to thread-local storage.

mod call;

use std::{
    ffi::{CStr, c_int, c_void},
    io,
    os::unix::process::CommandExt as _,
    process::Command,
    ptr,
    sync::atomic::{AtomicPtr, AtomicU8, Ordering::SeqCst},
};

use procfs::process::{MMapPath, Process};

pub(crate) use self::call::{Address, Call};
use crate::Kernel;

const PR_SET_SYSCALL_USER_DISPATCH: c_int = 59;
const PR_GET_AUXV: c_int = 0x4155_5856;
const PR_SYS_DISPATCH_ON: usize = 1;
const FILTER_ALLOW: u8 = 0;
const FILTER_BLOCK: u8 = 1;
const ARCH_SET_FS: usize = 0x1002;
const RDTSC: [u8; 2] = [0x0f, 0x31];
const SIGNAL_STACK_BYTES: usize = 1 << 20;
/// Covers the instructions with which the C library returns from a signal handler.
const RESTORER_BYTES: usize = 16;
/// The offset of `_fpx_sw_bytes.extended_size` in the saved vector registers.
const EXTENDED_SIZE_OFFSET: usize = 468;

/// Linux reads it at each system call. Calls are real while the simulated kernel itself runs.
static SELECTOR: AtomicU8 = AtomicU8::new(FILTER_ALLOW);
/// Null while it is borrowed.
static KERNEL: AtomicPtr<Kernel> = AtomicPtr::new(ptr::null_mut());

/// The registers of a thread that is not running.
#[derive(Default)]
pub(crate) struct Registers {
    general: [i64; 23],
    vector: Vec<u8>,
    thread_pointer: u64,
}

/// The registers with which the signal handler returns.
pub(crate) struct Frame<'a>(&'a mut libc::mcontext_t);

impl Frame<'_> {
    fn get_call(&self) -> Call {
        use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RSI};
        let get_register = |register: c_int| self.0.gregs[register as usize] as u64;
        Call {
            number: get_register(REG_RAX) as i64,
            arguments: [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(get_register),
        }
    }

    fn get_vector_registers(&mut self) -> &mut [u8] {
        let start = self.0.fpregs.cast::<u8>();
        // SAFETY: Linux stores the XSAVE area of a signal frame at `fpregs`, with its size at this offset.
        unsafe {
            let size_bytes = start.add(EXTENDED_SIZE_OFFSET).cast::<u32>().read();
            std::slice::from_raw_parts_mut(start, size_bytes as usize)
        }
    }

    pub fn save_registers(&mut self, registers: &mut Registers) {
        registers.general = self.0.gregs;
        self.get_vector_registers()
            .clone_into(&mut registers.vector);
        // SAFETY: the x86-64 ABI stores the thread pointer at offset 0 of the FS segment.
        unsafe { std::arch::asm!("mov {}, fs:0", out(reg) registers.thread_pointer) };
    }

    pub fn load_registers(&mut self, registers: &Registers) {
        self.0.gregs = registers.general;
        self.get_vector_registers()
            .copy_from_slice(&registers.vector);
        // SAFETY: the pointer is that of a live thread, and no caller holds a thread-local reference.
        unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_FS, registers.thread_pointer) };
    }

    /// Returns the registers with which the child returns from `clone`.
    pub fn clone_registers(&mut self, stack_pointer: u64, thread_pointer: u64) -> Registers {
        let mut registers = Registers::default();
        self.save_registers(&mut registers);
        registers.general[libc::REG_RSP as usize] = stack_pointer as i64;
        Registers {
            thread_pointer,
            ..registers
        }
    }
}

/// Lends the kernel to `access`, during which no other thread runs. `access` must not read a clock or block.
pub fn access_kernel<T>(access: impl FnOnce(&mut Kernel) -> T) -> T {
    let selector = SELECTOR.swap(FILTER_ALLOW, SeqCst);
    let pointer = KERNEL.swap(ptr::null_mut(), SeqCst);
    // SAFETY: the pointer is null or a leaked box, and the swap has made this the only copy.
    let kernel = unsafe { pointer.as_mut() };
    let result = access(kernel.expect("the kernel is started, and not borrowed"));
    KERNEL.store(pointer, SeqCst);
    SELECTOR.store(selector, SeqCst);
    result
}

/// Ends the simulation: no other thread runs again, and the system calls of this one are real.
pub fn stop_trapping() {
    SELECTOR.store(FILTER_ALLOW, SeqCst);
}

/// Removes the randomness that reaches the process of `command` without a system call: its addresses, with
/// which some libraries seed hash tables, and the TLS library's use of the `rdrand` instruction.
pub fn remove_entropy_sources(command: &mut Command) -> &mut Command {
    command
        .env_clear()
        .env("OPENSSL_ia32cap", "~0x4000000000000000:~0");
    let disable_randomization = || {
        // SAFETY: the call takes no pointer.
        check_status(unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as libc::c_ulong) })
    };
    // SAFETY: the closure makes one system call, and allocates nothing.
    unsafe { command.pre_exec(disable_randomization) }
}

extern "C" fn handle_system_call(_: c_int, _: *mut libc::siginfo_t, context: *mut c_void) {
    access_kernel(|kernel| {
        // SAFETY: with `SA_SIGINFO`, the third argument is the interrupted context.
        let mut frame = Frame(unsafe { &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext });
        let call = frame.get_call();
        frame.0.gregs[libc::REG_RAX as usize] = match is_real_call(&call) {
            true => perform_real_call(&call),
            false => kernel.handle_call(call, &mut frame),
        };
    });
}

/// Emulates `rdtsc`, from whose jitter the TLS library draws entropy. Any other fault ends the process.
extern "C" fn handle_fault(_: c_int, _: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: with `SA_SIGINFO`, the third argument is the interrupted context.
    let registers = unsafe { &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext.gregs };
    let instruction = Address(registers[libc::REG_RIP as usize] as u64);
    assert!(
        instruction.get_bytes(RDTSC.len()) == RDTSC,
        "segmentation fault"
    );
    let cycle_count = access_kernel(Kernel::read_cycle_counter);
    registers[libc::REG_RAX as usize] = (cycle_count as u32).into();
    registers[libc::REG_RDX as usize] = (cycle_count >> 32) as i64;
    registers[libc::REG_RIP as usize] += RDTSC.len() as i64;
}

/// The caller of one of these may hold the allocator's lock, so handling it must not allocate.
fn is_real_call(call: &Call) -> bool {
    match call.number {
        libc::SYS_brk
        | libc::SYS_munmap
        | libc::SYS_mremap
        | libc::SYS_mprotect
        | libc::SYS_madvise
        | libc::SYS_exit_group => true,
        libc::SYS_prctl => call.get_integer(0) == PR_GET_AUXV,
        libc::SYS_mmap => call.get_integer(3) & libc::MAP_ANONYMOUS != 0,
        libc::SYS_write | libc::SYS_writev => call.get_integer(0) <= libc::STDERR_FILENO,
        _ => false,
    }
}

fn perform_real_call(call: &Call) -> i64 {
    let [first, second, third, fourth, fifth, sixth] = call.arguments;
    // SAFETY: the trapped thread was about to make this same call.
    match unsafe { libc::syscall(call.number, first, second, third, fourth, fifth, sixth) } {
        -1 => -i64::from(
            io::Error::last_os_error()
                .raw_os_error()
                .unwrap_or(libc::EIO),
        ),
        result => result,
    }
}

fn check_status(status: c_int) -> io::Result<()> {
    match status {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

pub(crate) fn start_trapping(kernel: Kernel) -> io::Result<()> {
    KERNEL.store(Box::into_raw(Box::new(kernel)), SeqCst);
    redirect_vdso()?;
    let stack = libc::stack_t {
        ss_sp: vec![0_u8; SIGNAL_STACK_BYTES].leak().as_mut_ptr().cast(),
        ss_flags: 0,
        ss_size: SIGNAL_STACK_BYTES,
    };
    // SAFETY: zero is a valid `sigaction`. The stack, the handler and the selector live until the process exits.
    unsafe {
        // The code for further arenas reads files while it holds a lock.
        libc::mallopt(libc::M_ARENA_MAX, 1);
        let mut action: libc::sigaction = std::mem::zeroed();

        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER;
        check_status(libc::sigaltstack(&stack, ptr::null_mut()))?;
        action.sa_sigaction = handle_fault as *const () as usize;
        check_status(libc::sigaction(libc::SIGSEGV, &action, ptr::null_mut()))?;
        check_status(libc::prctl(libc::PR_SET_TSC, libc::PR_TSC_SIGSEGV as usize))?;
        action.sa_sigaction = handle_system_call as *const () as usize;
        check_status(libc::sigaction(libc::SIGSYS, &action, ptr::null_mut()))?;
        check_status(libc::sigaction(libc::SIGSYS, ptr::null(), &mut action))?;
        let restorer = action.sa_restorer.expect("the C library sets a restorer");
        check_status(libc::prctl(
            PR_SET_SYSCALL_USER_DISPATCH,
            PR_SYS_DISPATCH_ON,
            restorer as usize,
            RESTORER_BYTES,
            SELECTOR.as_ptr(),
        ))?;
    }
    SELECTOR.store(FILTER_BLOCK, SeqCst);
    Ok(())
}

extern "C" fn read_clock(clock: c_int, time: u64) -> c_int {
    access_kernel(|kernel| Address(time).write_duration(kernel.read_clock(clock)));
    0
}

/// The functions of the vDSO make no system call, so this process's private copy of them is overwritten.
fn redirect_vdso() -> io::Result<()> {
    let maps = Process::myself()
        .and_then(|process| process.maps())
        .map_err(io::Error::other)?;
    let Some(vdso) = maps.iter().find(|map| map.pathname == MMapPath::Vdso) else {
        return Ok(());
    };
    let ((start, end), protection) = (
        vdso.address,
        libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC,
    );
    // SAFETY: the range is one whole mapping, and loses no permission.
    check_status(unsafe {
        libc::mprotect(start as *mut c_void, (end - start) as usize, protection)
    })?;
    // mov rax, read_clock; jmp rax
    let target = (read_clock as *const () as usize).to_le_bytes();
    overwrite_function(
        c"__vdso_clock_gettime",
        &[&[0x48, 0xb8], &target[..], &[0xff, 0xe0]].concat(),
    );
    // mov eax, number; syscall; ret
    let encode_call =
        |number: i64| [&[0xb8], &number.to_le_bytes()[..4], &[0x0f, 0x05, 0xc3]].concat();
    overwrite_function(c"__vdso_gettimeofday", &encode_call(libc::SYS_gettimeofday));
    overwrite_function(c"__vdso_time", &encode_call(libc::SYS_time));
    overwrite_function(c"__vdso_getrandom", &encode_call(libc::SYS_getrandom));
    Ok(())
}

/// Does nothing if this version of Linux lacks the function.
fn overwrite_function(name: &CStr, code: &[u8]) {
    // SAFETY: no other thread exists, the mapping is private, and functions are at least 16 bytes apart.
    unsafe {
        let vdso = libc::dlopen(
            c"linux-vdso.so.1".as_ptr(),
            libc::RTLD_NOW | libc::RTLD_NOLOAD,
        );
        let function = libc::dlsym(vdso, name.as_ptr());
        if !function.is_null() {
            ptr::copy_nonoverlapping(code.as_ptr(), function.cast(), code.len());
        }
    }
}
