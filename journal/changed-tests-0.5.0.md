# Changed tests of 0.5.0

## A test that failed under load

`KafkaListenerTest.largeRequestOfLiveClientIsNotSuspendedWhileBuffersAreFilling` failed once in a full run on a loaded machine, without a change of that code. Its premise is that buffers hold more than a third of 2 MiB.
It sent 512 KiB and counted 200 round trips. But a request's buffer is between one and two times the received bytes, depending on how the reads divide them, so the premise did not always hold.
It now sends 768 KiB, and waits until the listener reports the premise. The assertions are unchanged.
