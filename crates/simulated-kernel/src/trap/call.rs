//! A system call, and the memory to which its arguments point.

use std::{
    ffi::{CStr, OsStr},
    os::unix::ffi::OsStrExt as _,
    path::Path,
    time::Duration,
};

#[derive(Debug, Clone, Copy)]
pub(crate) struct Call {
    pub number: i64,
    pub arguments: [u64; 6],
}

impl Call {
    pub fn get_integer(&self, index: usize) -> i32 {
        self.arguments[index] as i32
    }

    pub fn get_address(&self, index: usize) -> Address {
        Address(self.arguments[index])
    }

    /// Returns the address and the length of each buffer of a read or a write.
    pub fn list_buffers(&self) -> Vec<(Address, usize)> {
        let (address, count) = match self.number {
            libc::SYS_sendmsg | libc::SYS_recvmsg => {
                let message: libc::msghdr = self.get_address(1).read_value();
                (Address(message.msg_iov as u64), message.msg_iovlen)
            }
            libc::SYS_readv | libc::SYS_writev | libc::SYS_preadv | libc::SYS_pwritev => {
                (self.get_address(1), self.arguments[2] as usize)
            }
            _ => return vec![(self.get_address(1), self.arguments[2] as usize)],
        };
        let read_buffer = |index| {
            let buffer: libc::iovec = address.get_element::<libc::iovec>(index).read_value();
            (Address(buffer.iov_base as u64), buffer.iov_len)
        };
        (0..count).map(read_buffer).collect()
    }

    /// Returns the content of the buffers of a write.
    pub fn gather_bytes(&self) -> Vec<u8> {
        let buffers = self.list_buffers().into_iter();
        Vec::from_iter(buffers.map(|(address, length)| address.get_bytes(length))).concat()
    }
}

/// A pointer argument. The thread that makes a system call guarantees that it is valid, until the call
/// returns, for the type and the access that the call's manual page states.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address(pub u64);

impl Address {
    pub fn is_null(self) -> bool {
        self.0 == 0
    }

    pub fn get_element<T>(self, index: usize) -> Self {
        Self(self.0 + (index * size_of::<T>()) as u64)
    }

    pub fn read_value<T: Copy>(self) -> T {
        // SAFETY: see the type.
        unsafe { (self.0 as *const T).read_unaligned() }
    }

    /// Does nothing if the pointer is null.
    pub fn write_value<T: Copy>(self, value: T) {
        if !self.is_null() {
            // SAFETY: see the type.
            unsafe { (self.0 as *mut T).write_unaligned(value) }
        }
    }

    /// Writes a C structure in which every field is zero, except those that `set_fields` sets.
    pub fn write_fields<T: Copy>(self, set_fields: impl FnOnce(&mut T)) {
        self.get_buffer(size_of::<T>()).fill(0);
        let mut value = self.read_value();
        set_fields(&mut value);
        self.write_value(value);
    }

    pub fn get_bytes<'a>(self, length: usize) -> &'a [u8] {
        // SAFETY: see the type. Only an empty buffer may be null.
        unsafe { std::slice::from_raw_parts(self.0.max(1) as *const u8, length) }
    }

    pub fn get_buffer<'a>(self, length: usize) -> &'a mut [u8] {
        // SAFETY: see the type. Only an empty buffer may be null.
        unsafe { std::slice::from_raw_parts_mut(self.0.max(1) as *mut u8, length) }
    }

    /// A null pointer is the empty path.
    pub fn get_path<'a>(self) -> &'a Path {
        if self.is_null() {
            return Path::new("");
        }
        // SAFETY: see the type.
        let text = unsafe { CStr::from_ptr(self.0 as *const libc::c_char) };
        Path::new(OsStr::from_bytes(text.to_bytes()))
    }

    pub fn read_duration(self) -> Option<Duration> {
        let time: libc::timespec = (!self.is_null()).then(|| self.read_value())?;
        Some(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    pub fn write_duration(self, duration: Duration) {
        self.write_value(libc::timespec {
            tv_sec: duration.as_secs() as i64,
            tv_nsec: duration.subsec_nanos().into(),
        });
    }
}
