"""Runs the release's examples/BillingConsumer.java on PostgreSQL. Needs EPOCHLOG_TEST_POSTGRESQL_JAR, and the server's programs in `pg_config --bindir`."""
from forced import *


class Billing:
    def __init__(self, cluster):
        self.cluster, self.process = cluster, None
        self.program_directory = Path(cluster.run_program(['pg_config', '--bindir'], quiet=True).stdout.strip())
        data_directory = cluster.directory / 'database'
        cluster.directory.chmod(0o711)
        data_directory.mkdir()
        shutil.chown(data_directory, 'nobody')
        cluster.run_program([self.program_directory / 'initdb', '-D', data_directory, '-U', 'billing', '-A', 'trust', '-E', 'UTF8', '--no-sync'], quiet=True, user='nobody', cwd=data_directory)
        self.server = cluster.start_process([self.program_directory / 'postgres', '-D', data_directory, '-h', '127.0.0.1', '-k', ''], user='nobody', cwd=data_directory, stderr=subprocess.DEVNULL)

    def start_consumer(self, topic):
        with open(self.cluster.directory / 'billing.log', 'a') as log:
            self.process = self.cluster.start_process(
                ['java', '-XX:TieredStopAtLevel=1', '-Dlogback.configurationFile=cli-logback.xml', '-cp', f'lib/*:{os.environ["EPOCHLOG_TEST_POSTGRESQL_JAR"]}', 'examples/BillingConsumer.java',
                 self.cluster.get_bootstrap_servers(), topic, 'jdbc:postgresql://127.0.0.1/postgres?user=billing'], cwd=self.cluster.home, stdout=log, stderr=log)

    def stop_consumer(self):
        self.process.terminate()
        self.process.wait()

    def stop_database(self):
        self.stop_consumer()
        self.server.send_signal(signal.SIGINT)
        self.server.wait()

    def list_accounts(self, condition='NOT diverged'):
        """Returns the account of each charge that meets condition."""
        return self.cluster.run_program([self.program_directory / 'psql', '-h', '127.0.0.1', '-U', 'billing', '-d', 'postgres', '-Atc',
                                         f'SELECT account FROM charges WHERE {condition} ORDER BY account'], check=False, quiet=True).stdout.split()

    def wait_for_charge(self, account):
        wait_until(lambda: account in self.list_accounts(), f'a charge of account={account}', 90, 0.5)
