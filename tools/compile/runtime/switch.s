# Switches between the host's stack and the guest's. Each function takes the instance's ThControl.

.macro save_registers
  push %rbp; push %rbx; push %r12; push %r13; push %r14; push %r15
.endm
.macro restore_registers
  pop %r15; pop %r14; pop %r13; pop %r12; pop %rbx; pop %rbp
.endm

.text
.globl th_start, th_resume, th_yield, th_leave
.hidden th_start, th_resume, th_yield, th_leave

th_start:
  save_registers
  mov %rsp, (%rdi)
  lea -64(%rdi), %rsp
  xor %ebp, %ebp
  call th_main  # Ends by yielding.

th_resume:
  save_registers
  mov %rsp, (%rdi)
  mov 8(%rdi), %rsp
  restore_registers
  ret

th_yield:
  save_registers
  mov %rsp, 8(%rdi)
  mov (%rdi), %rsp
th_leave:
  vzeroupper
  restore_registers
  ret

.section .note.GNU-stack, "", @progbits
